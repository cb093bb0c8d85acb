# K14: an earlier alert whose samples are lost takes a confirmed one into its episode

**Found by** the fuzz of tasks, in seeds 131 and 272, which lie beyond its default range.

**Cause,** not proved for these seeds. An alert on lost samples is taken as given (`edge/flow/given.go`), and its episode can then cover a later alert, which is withdrawn.

**State.** Open, and not tried.

**Test.** Both seeds are an expected failure in `known/INDEX.txt`.
