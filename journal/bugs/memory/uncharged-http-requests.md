# HTTP requests held more than they were charged

**Found by** a model's independent test of the limits, as leads.

**Symptom.** On a node that was cut off, batches of 64 small calls kept 356 MB live. A watch with a large body kept one of the 64 permits for large bodies. An error and its log line repeated a function name of 1 MB.

**Cause.** A request was charged its body and 1 KiB, whatever its calls and headers. A permit lasts until the response ends.

**Fix.** Each call of a batch is charged 512 bytes, and headers their estimated size. A watch refuses a body above 8 KiB. A function name is abbreviated to 100 characters.

**Cost.** The default pool holds about 60,000 small calls in full batches, beyond which requests get `OVERLOADED`.

**Tests.** `RequestClassTest`.
