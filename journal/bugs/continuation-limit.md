# The 1,024th continuation of a run was refused

Found by a model, by reading. After that, a dead sender could not be excluded, by a command or automatically, so every frame was
dropped until the run was stopped.

**Cause.** A readout may stamp its pieces with any run id of the series, so the bounded catalog had to hold the whole series.

**Fix.** The catalog gives up the oldest runs of a longer series, and keeps their ids as ranges, which lead to the oldest
run that it still has. Of over 1,024 ranges, it keeps the first and the latest.

**Cost.** The catalog has one more field. If the run ids of a series are not consecutive, pieces get `outside_run` if they
have the id of a run that is neither its first nor among its latest 2,048. Run ids below one that was given up are refused.

**Tests.** `RunSeriesTest.SeriesThatOutgrowsTheCatalogKeepsBuilding`, `SeriesPrefixTest`, and
`test_series_of_runs_can_be_continued_without_a_limit`.
