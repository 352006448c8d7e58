# A background retry brought a simulation's test near its timeout

**Found by.** A search with fresh seeds, in which the story `mistakes` took 0.5 s a schedule, where most others take 0.02 to 0.08 s.

**How it showed.** It had not failed yet. Its 3,000 schedules cost about 1,700 processor seconds on four threads, and a test was ended as hung after 600 s.

**Cause.** A node that a restore has replaced cannot log its purges, and tried again every 30 s for each. The story then sleeps for eight days. In seed 11, 92,183 of 94,023 lines of the trace were those tries.

**Fix.** After an hour, the pause is a 120th of the time for which the task has failed. Seed 11 now has 4,887 lines. The simulation's tests may also take 20 minutes, as a cluster's may.

**Cost.** After an outage of a day, such an entry is logged up to 12 minutes late, and not 30 s.

**Test.** `a_week_of_failures_costs_few_tries_and_delays_success_by_a_hundredth`.
