package io.evenkeel.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theFirstEndStandsSinceASweepMayHaveGoneByIt(boolean copyEndsFirst) {
    var archive = new Archive(new MemoryBlobs());
    SnapshotId id = SnapshotId.create("s");
    archive.begin(id, new Archive.Start(1, List.of(), false, "", 1, List.of()));
    var ends =
        List.of(
            archive.store(id, new Manifest(List.of(), List.of()), Map.of(), 2),
            new Archive.End(3, null, "another copy", Archive.Size.NONE, Archive.Size.NONE));

    (copyEndsFirst ? ends.reversed() : ends).forEach(end -> archive.finish(id, end));

    assertThat(archive.find(id).orElseThrow().end()).isEqualTo(ends.get(copyEndsFirst ? 1 : 0));
  }
}
