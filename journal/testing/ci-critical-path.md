# The critical path of CI, and a quick tier

**Problem.** `.ci/run` took 15 minutes on 32 idle cores, and new features add tests. Contributors had nothing between one class and the whole suite.

## CI

Maven tests a module only after every module that it depends on. In one loaded run of `c4378933`, with 5 JVMs, the tests of `cli` therefore started after 6.7 minutes. They take 2,400 s in all, mostly waiting for timers.

| Change | Gain |
| --- | --- |
| `cli` has a Maven process of its own | Its 8 minutes overlap the lower modules. |
| The Python checks overlap the build, with `OMP_NUM_THREADS=1` | 80 s leave the critical path. Their CPU time fell from 960 s to 52 s, since PyTorch's idle threads spin. |
| `rolling-wipes` uses the linters' build | One build less |
| The model checks follow `cli`, which ends first | About 1 minute; not measured |

With the first three, and the packages' tests, which are new, `04a10286` passed in 14.7 minutes while other work shared the machine, at load averages of 30 to 125. The build took 2.3 minutes. Then `cli` took 8.0, and the other two groups 11 each. It was not timed on an idle machine.
Two JVMs for `bench`, and a JVM of their own for the simulation's planted bugs, would each shorten one of those groups. Neither was tried, because both raise the peak load under which the timing tests run.

**A wrong guess.** `bench` reserves no ports, so `rolling-wipes` seemed to race with its tests. Each run listens on a random loopback address, so a network namespace was not needed.

## The quick tier

`bin/test --quick` leaves out the classes of `.mvn/slow-tests.txt`, and three modules. Tags would need two annotations, JUnit's and jqwik's, in over 100 classes. A first list with 4 JVMs for each module took 19 minutes of CPU time, and a longer one with 2 JVMs took 11.5. They took 217 and 202 s at load averages of 60 to 160. Without four more classes, the 1,849 tests of `eebf0c80` took 147 s and 10.3 minutes of CPU time, already compiled, at a load average of about 50 on 32 cores. So the tier needs at least 4 cores for 3 minutes.

## Regression cases

All 106 ran on `c4378933`. One failed, `known/18-power-loss`, which is a known issue, and `run_cases.py` now expects that. Their ten directories each had a runner, and five had the same process control under different names.
One `harness` package replaced those, with 1,100 lines less. `rounds`, `history` and `outages` keep their own nodes, which have group ids for `nft`.

## Checkers

| Find | Change |
| --- | --- |
| `FailoverCheck` excused the largest resend once for each move of a region, also after an ordinary failover | Each upload records its group, and only a retry at another group is excused. Matching by the order of events was rejected: a site may upload to a standby before that group's view arrives. |
| The simulated site still called `RequestGrant` | It reports its request, and grants come in acknowledgements or are pushed. |
| `OutageGenerator` no longer expects a dead region to be refused | That cannot hold, since a standby serves its sites. The campaign requires every eligible site in the last round instead. |
| `default-timeouts`, `long-regional-outage` and `forwarded-shares` still had that expectation, and failed | They expect those sites to be included. |
