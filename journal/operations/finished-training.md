# The end of training, and alerts for a group that is down

## Rounds after the end

With a zero period, a federation whose budget had ended opened 3,774 rounds in 7 minutes. Any refusal that needs no timeout loops likewise, such as every site declining the model.

| Option | Assessment |
| --- | --- |
| Set the pause | A new roster would not restart training, and the pause alert would fire for a normal end. |
| Probe once a day | Notices a site that raises its own cap, but never really stops, and uses up `max_rounds`. |
| Derive "finished" from the last round's refusal and roster | Chosen. The only new state is the round of the last `resume`. |

Other refusals back off from the third in a row, so a single failover costs nothing. The limit of 30 s bounds the delay after a repair.
`bench` resumes a finished federation, because a workload's `rounds` includes those past the cap.

## Alerts

A group that is down has no series, so `max(nareva_leader) == 0` was empty. A plain `absent()` for each tier would fire forever where an organization scrapes only its
own nodes, and `last_over_time` stops firing when its window ends. So each leader also exports what it reaches of the neighbouring tier, and the rules use both.
