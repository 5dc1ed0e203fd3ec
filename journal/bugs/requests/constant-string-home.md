# A constant `String` home counted as computed

**Found by** a model's independent test of the engine.

**How it showed.** `deploy` accepted a jar that changed the constant, and each write took two commits.

**Cause.** `MethodCode` did not distinguish a `String` constant from other unknown values.

**Fix.** `HomeInference` gives it the rule `KeyConstant`. Any other selector with such a constant stays computed, as in release 0.4.0.
A cluster stores that rule only for a function that first appears at cluster version 3 (`Schema.replaceKeyConstants`). For any other it stores the schema that 0.4.0 would, so nodes of both releases route alike, and rollbacks and lineages recognize it.

**Limit.** An earlier function stays computed. Its record partitions can hold cancellations, and records that name an earlier constant.

**Cost.** An HTTP front end computes the constant's digest for each call.

**Tests.** `ConstantKeyHomeTest`, `RequestIdentityTest.refusesAnotherConstantStringHome` and `HomeInferenceTest`, which had asserted the defect.
