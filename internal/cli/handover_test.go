package cli_test

import "testing"

func TestHandoverAndFleetSayWhatToDo(t *testing.T) {
	sh := newShell(t)
	sh.run("handover", "There is no link to the farm", "Next: Call the site", "None that this machine knows of", "Nothing is shelved", "no rule covers it")
	sh.run("handover,--shift,0s", "error:", "such as 8h")
	sh.run("fleet", "What to do:", "Call the site")
}
