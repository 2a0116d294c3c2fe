# Weighing cached filters and plans (02dd459)

**Problem.** The kernel's cache weighed its values but not its keys, and the cache of recent answers weighed neither. A key is a
part of the search, and `terms` may list 65,536 values. So a stream of large filters that matched little could fill a heap that
both caches thought nearly empty.

| Option | |
|---|---|
| Cache no large filter | A list of saved or blocked ids is just what repeats, and is costly to run. |
| Key by a hash | A collision would give a wrong answer. |
| Walk each key to size it | One more method for every kind of node. |
| **Size it by its encoding** | The codec already knows every node. A key counts as 12 times its bytes, an estimate for boxed numbers and short strings. |

Recent answers have a fixed 1,024 places, so they refuse a plan of over 2 KiB instead. Encoding every plan would tax the
searches that never repeat, so a plan is measured only when its hash comes a second time. The price is that a repeated search is
answered from memory from its third time, not its second. The options were compared on paper, and the change was not timed.
