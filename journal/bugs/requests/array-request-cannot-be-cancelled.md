# A request with a `byte[]` home could not be cancelled during a pause

**Found by** a model's independent test of [an earlier fix](array-result-without-home-record.md), whose regression it was.

**How it showed.** A constructor that only read the array exceeded its CPU time. Each cancellation ran it again, and got `UNKNOWN`.

**Cause.** The cancellation needed the constructor for every `byte[]` home.

**Fix.** It needs it only if the bytecode of a constructor or of the selector can change that array (`FunctionSignature.mayChangeArrayHome`). The results of earlier versions are [looked up](array-request-executes-twice.md).

**Cost.** None.

**No fix exists for a constructor that does change the array.** A Java client runs it without limits, and sends only the changed bytes. A node that cannot finish it does not know that request's partition,
so a cancellation with the raw bytes could be false. For the same reason, the outcome now stays unknown after a rollback too, until the ID expires.

**Tests.** `ChangedArgumentsTest.cancelsRequestWhoseFailingConstructorOnlyReadsItsHome`. The selector in `cancelsNoRequestWhileItsSelectorFailsTransiently` now changes the array, since it would otherwise be exempt.
`cancelsRequestWhoseFailingSelectorChangesItsHome` is expected to fail.
