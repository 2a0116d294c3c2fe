# Uneven machines

**Problem.** [On 288 servers](two-hundred-and-eighty-eight-servers-again.md), half of the searches were refused while the mean machine was half idle.
