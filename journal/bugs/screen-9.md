# screen-9: a rule with no name keeps its old limit in its name

An independent test of the pages in a browser found it. After Change a limit, it rang at 92 as "above 95°C".

**Cause.** Only an edit of one rule renewed such a name.

**Fix.** `/rules/apply` does too, if it is given the rule's version. A file gives none, and must find its rules by name again.

**Test.** `TestANameThatWasMadeFromATextFollowsItsLimit`.
