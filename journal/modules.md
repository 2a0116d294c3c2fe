# Three modules

**Problem.** One jar held the nodes and 22,000 lines of tools. Every server had Bouncy Castle, JLine and a CSV parser on its class path, and the release shipped the whole journal.
Nodes even started through `tools.local`, so only a test kept the two apart.

**First step.** A node's commands and the reading of its settings moved to `launch`, and the making of keys to `SettingsAdmin`. Then nothing that a node runs used a tool.

## Where the tests go

| Option | For | Against |
|---|---|---|
| A fourth module for all tests | One pool of test processes; no jar of test helpers | No module can be tested alone, and a unit test is far from its class |
| Each test in the first module that has all that it uses | The usual layout | 19 unit tests of the nodes' packages land in `devtools`, since they make certificates, claim ports or use the placement simulator. The modules' slowest tests no longer overlap. |

We chose the second. `query.Fixture` alone would have taken eight more test classes along, for one method that loads a real cluster, so that method got its own class.

## What a release holds

Every documented command must work from the release, and `bench` and `verify` are documented. So the full archive keeps all three jars, and a second has the nodes alone: 132 MB against 142 MB.
The gain is the class path, not the size, most of which is RocksDB's native libraries for every platform.

## How a command finds its jar

Each module has a `Main` with its own commands and those of the one before. `bin/evenkeel` runs a node from the first jar, and anything else from the last that is there.
A `ServiceLoader` would have needed only one `Main`, but takes the order of the help from the class path.

Class paths are in the manifests. With a wildcard, a release that is unpacked over an older one would load two versions of a library.

## What went wrong

- An empty Maven property in a manifest entry is written as `null`. The entry moved to the two modules that need it.
- ArchUnit's `DoNotIncludeTests` knows folders of test classes, but not a jar of them.
