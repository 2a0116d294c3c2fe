# A template was refused for naming a field or an analyzer of another layer

Status: fixed
Kind: other promise

**Found by** a tester of answers.

**How it showed.** A component with `copy_to`, whose target the index template maps, got a 400. So did one whose dynamic template names another layer's analyzer. OpenSearch takes both.

**Cause.** Each layer had to make an index by itself.

**Fix.** A component or a template under `/_template` is checked without those names. An index template is still checked with all its components, and so is a change to one of them.

**Test.** `DynamicTemplatesTest.aLayerMayNameTheFieldsAndAnalyzersOfAnother`.

**Cost.** A mistake in such a name under `/_template` shows only when an index is created.
