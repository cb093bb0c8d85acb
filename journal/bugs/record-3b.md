# record-3b: a new id dropped samples that edges read themselves

**Found by** a record of clients' requests on 0.5.0. From 0.1 to 1.1 s of a sensor was lost at an import.

**Causes.** What an edge read before it heard of the import was never given to the new id. Its old connection then dropped each sensor that differed in anything: its id, name, count or rate.

**Fix.** Both go by whether the node or register is the same. A new component no longer changes the id at all.

The test showed the reverse too. For up to 150 ms a reader wrote by the old sheet under the new names, so a new id with another node got a sample of the old one. A reader now follows an import before its next message.

**Tests.** `TestAnOldConnectionGoesOnWithASensorThatIsReadAsBefore` and `TestANewIDHasWhatAnEdgeReadByTheOldSheetUnlessItsNodeIsAnother`.
