package hook

import (
	"encoding/json"
	"strings"

	"github.com/windsnap/windsnap/internal/base/must"
)

type object = map[string]any

// slackBody is for an incoming webhook. Slack reads <...> as a mention or a link, so those are escaped.
func slackBody(lines []string, link string) []byte {
	escape := strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;")
	text := escape.Replace(strings.Join(lines, "\n") + "\n" + link)
	return must.Get(json.Marshal(object{"text": text, "mrkdwn": false}))
}

// teamsBody is an Adaptive Card, for a Teams workflow. A TextRun, unlike a TextBlock, reads no Markdown.
func teamsBody(lines []string, link string) []byte {
	var blocks []object
	for _, line := range lines {
		blocks = append(blocks, object{"type": "RichTextBlock", "inlines": []object{{"type": "TextRun", "text": line}}})
	}
	card := object{
		"type": "AdaptiveCard", "version": "1.2", "body": blocks,
		"$schema": "http://adaptivecards.io/schemas/adaptive-card.json",
		"actions": []object{{"type": "Action.OpenUrl", "title": "Open in windsnap", "url": link}},
	}
	attachment := object{"contentType": "application/vnd.microsoft.card.adaptive", "contentUrl": nil, "content": card}
	return must.Get(json.Marshal(object{"type": "message", "attachments": []object{attachment}}))
}
