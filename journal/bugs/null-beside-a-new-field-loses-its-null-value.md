# Nulls in the bulk that mapped a field lost its template's `null_value`

Status: fixed
Kind: wrong answer

**Found by** a tester of answers.

**How it showed.** A bulk's first item mapped a field by a dynamic template with a `null_value`, and its next 100 had a null there. A `term` for that value found none of them.

**Cause.** A write that was checked before a dynamic field was added is let through, since it would have had to add the field if it had a value for it. A null adds no field.

**Fix.** A dynamic field with a `null_value` ends that run of versions, so such writes are checked again.

**Test.** `DynamicTemplatesTest.nullsInTheBulkThatMapsAFieldGetItsNullValue`.

**Cost.** The writes that are under way when such a field is added are sent twice.
