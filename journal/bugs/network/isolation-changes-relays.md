# An automatic isolation changed the relays of a sale

**Found by** `scripts/simulate scale 200`.

**Symptom.** When a popular event moved to reserved nodes, the sale lost one of its 14 relays, and its senders were assigned anew.

**Cause.** The number of relays was the square root of the number of candidates, which excludes reserved nodes that hold rows. It fell
from 197 to 194. Besides, `SaleNodes` kept the relays of only one sale free, so with two sales an isolation took those of the second.

**Fix.** The number follows from all active nodes, which the directory's frame now includes. `SaleNodes` keeps relays for every sale.

**Cost.** With several sales, fewer reserved nodes are left for automatic isolations.

**Test.** `HotPartitionPolicyTest.keepsRelaysOfSales`.
