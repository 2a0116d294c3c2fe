# A facet of several indexes was refused if one lacked its field

Status: fixed
Kind: other

**Found by** a tester of the clients.

**How it showed.** A `terms` facet over `jobs-*` was a 400, "mapped differently", when one index had not met the field yet. OpenSearch answers it.

**Cause.** An unmapped field has another name and a guessed type in that index's plan, so the plans' shapes differed.

**Fix.** An aggregation takes an unmapped field's type from another index of the search, and shapes are compared without the fields' names.

**Test.** `FacetsIT.anIndexThatLacksAFieldAddsNothingToItsFacets`.
