# Where the time goes

## Question

With the main job on many machines, when do half, 90% and all of them finish each phase, what do they do until then, and why are the last ones last?
One machine of 32 cores is saturated throughout such a round, so it shows only its own limit.
