package notify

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

const (
	// teamsLimit leaves room for what Teams adds to a message, which may have 28 kB in all. A line of longestLine always fits.
	teamsLimit, longestLine = 24_000, 3000
	leftOut                 = "There is more than fits here."
)

// teamsBody has as many of the lines as Teams takes.
func teamsBody(lines []string, link string) []byte {
	body := teamsCard(lines, link)
	for n := len(lines) - 1; len(body) > teamsLimit && n > 0; n-- {
		body = teamsCard(append(lines[:n:n], leftOut), link)
	}
	return body
}

// shortened cuts a text to so many characters.
func shortened(text string, most int) string {
	if letters := []rune(text); len(letters) > most {
		return string(letters[:most-1]) + "…"
	}
	return text
}

// teamsCard is an Adaptive Card, for a Teams workflow. A TextRun, unlike a TextBlock, reads no Markdown.
func teamsCard(lines []string, link string) []byte {
	var blocks []object
	for _, line := range lines {
		blocks = append(blocks, object{"type": "RichTextBlock", "inlines": []object{{"type": "TextRun", "text": shortened(line, longestLine)}}})
	}
	card := object{
		"type": "AdaptiveCard", "version": "1.2", "body": blocks,
		"$schema": "http://adaptivecards.io/schemas/adaptive-card.json",
		"actions": []object{{"type": "Action.OpenUrl", "title": "Open in windsnap", "url": link}},
	}
	attachment := object{"contentType": "application/vnd.microsoft.card.adaptive", "contentUrl": nil, "content": card}
	return must.Get(json.Marshal(object{"type": "message", "attachments": []object{attachment}}))
}
