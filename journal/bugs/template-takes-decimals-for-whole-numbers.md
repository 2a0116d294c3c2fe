# A dynamic template for whole numbers took a column with decimal commas

Status: fixed
Kind: wrong answer

**Found by** a tester, before any release had it.

**How it showed.** A column has only values such as `1,250`, and another column proves that the file has decimal commas. A template for `long` mapped the first, so searches took 1.25 for 1. A note said so. In the same way `45.000` met the templates for `double`.

**Cause.** `FieldPlan` asked which template takes a field before it had settled the decimal marks, which needs the types.

**Fix.** If a field's settled mark is not the one that was assumed, the types are assigned again.

**Test.** `LoadUnderRulesIT.aTemplateSeesANumberAsTheFilesDecimalMarkReadsIt`.

**Cost.** One more request in such a load, if the index has dynamic templates.
