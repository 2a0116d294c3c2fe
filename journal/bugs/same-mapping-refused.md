# `PUT _mapping` refused an unchanged field in another spelling

Status: fixed
Kind: other promise

**Found by** a tester who followed users' reports.

**How it showed.** `scaling_factor` 100 for 100.0, a stated default, or `copy_to` as a string gave "Cannot update parameter".

**Cause.** Options were compared as text, against a second table of defaults.

**Fix.** `RestatedField` compares what the parser makes of the two, and the table is gone.

**Test.** `RestatedFieldsTest`.

**Cost.** A restated field that leaves out `store: true` or another option off its default is now refused, as the manual always said. Options that change nothing here, such as `term_vector`, may differ, and keep their first value.
