# `status` threw a NullPointerException for nodes of the previous release

**Found by** independent testing, by a model.

**Symptom.** The new `hotshard status` ended with a NullPointerException against nodes of a1e7bf5d.

**Cause.** Their reports lack the fields that the verdict now needs, and Jackson left those null.

**Fix.** `Surveyor` refuses such a report, and gives the older release as the node's error.

**Test.** `ClusterAssessmentTest.namesOlderReleaseAsCauseOfMissingReport`.
