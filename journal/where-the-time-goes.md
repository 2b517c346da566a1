# Where the week's time goes

**The question.** At full size and under the default policy, how long does the week take, how far is that from the hardware's limit, and what do the machines do meanwhile?
One machine cannot say: it has 32 cores for the target's 112 workers, and no room for 2 TB of stores. The smallest cluster that answers it is [the target's own](the-whole-week.md).
