# Forked tasks leaked thread budgets

**Found by** a model's second independent test of applications' threads.

**Symptom:** The heap and the latency grew while forked tasks called `Stream.toList`. Release 0.4.0 was stable.

**Cause:** The check for a long stream registered its thread with the watchdog. The common pool clears thread-local variables between tasks, so each task registered it again.

**Fix:** Those checks and `countStep` register no thread. The other checks still do, and the watchdog returns the thread's existing budget.

**Tests:** `registersNoThreadOutsideExecutions` and `registersEachThreadOnce` in `ThreadBudgetTest`.
