# `load` typed no field inside a nested object

Status: fixed
Kind: wrong answer

**Found by** a tester of clients.

**How it showed.** With `--type places=nested`, `places.pay` was mapped by its first value, even against its own `--type`. So 22.5 was searched as 22.

**Cause.** `FieldPlan` took every object for closed that was new and nested, had no fields yet, or stated `dynamic` at all. It then passed over the field's `--type`.

**Fix.** A field can be added if all its parents are objects, and the nearest `dynamic` allows it. A `--type` that cannot be obeyed stops the load.

**Test.** `FeedsIT.theFieldsOfEveryOpenObjectAreTyped` and `aTypeThatTheIndexCannotGainIsRefused`.

**Cost.** Such fields' values are now respelled like any others.
