# The saved pins had question marks if the locale was not installed

Status: fixed
Kind: lost data

**Found by** a tester of the operator's tools.

**How it showed.** With `LANG=en_US.UTF-8` on a machine that lacks it, `pin` printed `infirmi?re`, and `pin --from` pinned that.

**Cause.** The launcher mended only the names C and POSIX. Java falls back to C for any locale that it cannot load.

**Fix.** The launcher asks `locale` what is in effect, which also mends arguments and file names. Commands always print UTF-8.

**Test.** `PinIT.aLocaleThatIsNotInstalledSpoilsNoWord` failed without it.

**Cost.** A terminal in another encoding shows such letters wrongly.
