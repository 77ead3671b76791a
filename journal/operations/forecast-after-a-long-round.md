# One long round moved the end of training

**Found by** a model tester, as a lead.

**How it showed.** After 3 key holders returned, "End of training" was 101 minutes away instead of 27.

**Cause.** The round that waited for them was saved, and the forecast applied the last saved round's duration to every remaining round. [K25](k25-untrue-status.md) had corrected only refused rounds.

**Fix.** The forecast uses the lower median of the last 5 saved rounds. A long saved round no longer delays the next opening once its successor has opened.

**Cost.** A lasting slowdown shows after 3 rounds, not 1. If the only saved round was long, it is still the estimate.

**Tests.** `DetailsReportTest.forecastUsesTheTypicalSavedRound` and `currentOrRefusedRoundDelaysOnlyTheNextOpening`.
