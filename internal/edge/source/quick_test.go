package source_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/quick"
)

func TestMain(m *testing.M) {
	quick.Without(
		"TestABacklogThatIsBrokenOffHoldsNothingBack",
		"TestABatchGatewaysStreamsWaitForNoOthersClock",
		"TestABirthEndsWithTheEdgeThatTookIt",
		"TestACarryThatIsLoggedLateHidesNoChange",
		"TestAChangeFromAnEdgeThatWasGivenUpEndsWithIt",
		"TestAChangeJustBeforeItsLaneMovesStaysInForce",
		"TestAChangeThatLandsWhileACarryIsMadeIsNotHidden",
		"TestAChangeThatWentToTheWrongEdgeIsListedForAsLongAsItWasMissed",
		"TestADoubtBeyondTheFrontierIsLoggedOnce",
		"TestAFetchOfHearingsHoldsNoMoreOfABacklogThatCameTenTimesAsFast",
		"TestAGatewayIsAliveAcrossAnImport",
		"TestAKindThatIsLiveBeyondASpanWaitsForNoDates",
		"TestAKindThatNobodySendsWaitsForNoDates",
		"TestALastValueOutlastsItsPrimary",
		"TestALateGatewaysSignsUpholdAValueThatItReportsLater",
		"TestALateChangeReplacesTheValueThatWasCarriedSince",
		"TestALookAtABacklogBesideLiveSamplesDatesNothing",
		"TestANewIDGetsAChangeThatCameUnderTheOldOne",
		"TestANewPrimaryGoesOnWithAStepBack",
		"TestANewPrimaryGoesOnWithAnAdminsOffset",
		"TestAResendFromLongBeforeAStepBackCountsOnce",
		"TestAResendLeavesASilenceAsItIs",
		"TestASecondOutageShowsAsSoonAsTheFirst",
		"TestASensorThatComesLessOftenThanItsKindIsCounted",
		"TestASilenceIsTheSourcesOnlyIfTheFarmKnowsNoOtherCause",
		"TestASourceWhoseTimesWentBackIsNotCalledSilent",
		"TestASteadyValueCountsAsHeardWhereNothingIsPeriodic",
		"TestASteadyValueGoesToItsSensorsNewIDAndBack",
		"TestAStormsMarkersAreRepeatedInTurns",
		"TestAValueFromBeforeALedgerThatWasBegunAgainIsUnknown",
		"TestAnAdminsZeroMovesAHistoriansSamplesBack",
		"TestAnEntryThatTheFarmHeldUpLeavesASilenceAsItIs",
		"TestAnHeirThatChangesAtOnceHasItsValueUpToThat",
		"TestAnIDThatComesBackAndChangesAtOnceHasItsValueUpToThat",
		"TestAnIDThatComesBackDuringAnOutageHasItsValue",
		"TestAnInheritedValueEndsWithTheEdgeThatHasItsConnection",
		"TestGatewaysAtDifferentPacesBringNoLateInput",
		"TestLooksAtAnOldBacklogReadEachSampleAboutOnce",
		"TestNoCarryHidesAChangeWheneverItLands",
		"TestNoCarryPassesABirthThatIsUndecided",
		"TestOnlyItsOwnGatewaysDoubtTakesBackASilence",
		"TestRulesOfSilenceOrAcrossTurbinesWaitForNoBacklog",
		"TestSamplesThatGoBackDoNotBelongBeforeWhatCameOnTime",
		"TestSlowGatewaysThatSendInTurnAreNoOutage",
		"TestSnapshotsWaitForAMoveThatStopsHalfWay",
		"TestSnapshotsWaitWhereASampleInDoubtHasBeenMovedTo",
		"TestStampsGoBackOnlyInTheOrderOfTheirArrival",
		"TestTheHundredthResendCostsWhatAnEarlyOneDid",
		"TestWhoeverAwaitsAReportThatIsPutOffLearnsOfItsLateSamples",
	)
	m.Run()
}
