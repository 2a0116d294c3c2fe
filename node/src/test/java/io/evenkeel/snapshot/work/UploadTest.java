package io.evenkeel.snapshot.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.snapshot.Damage;
import io.evenkeel.snapshot.Layer;
import io.evenkeel.snapshot.Piece;
import io.evenkeel.snapshot.SnapshotId;
import io.evenkeel.snapshot.Sweep;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class UploadTest {
  private final OneGroup group = new OneGroup(1);

  @AfterEach
  void close() {
    group.close();
  }

  @Test
  void everySnapshotStaysWholeWhicheverOthersAreDeleted() {
    var random = new Random(2);
    var kept = new LinkedHashMap<SnapshotId, Set<String>>();
    for (int step = 0; step < 60; step++) {
      group.write(random.nextInt(8) == 0 ? 900 : random.nextInt(20));
      kept.put(group.snapshot("s" + step), group.contents());
      if (random.nextInt(3) > 0) {
        SnapshotId doomed = List.copyOf(kept.keySet()).get(random.nextInt(kept.size()));
        kept.remove(doomed);
        group.archive.delete(doomed);
        Sweep.run(group.archive);
      }
      kept.forEach(
          (id, contents) -> assertThat(group.restore(group.pieceOf(id))).isEqualTo(contents));
    }
    group.blobs.write("layers/notes.txt", new byte[1]);
    kept.keySet().forEach(group.archive::delete);
    Sweep.run(group.archive);
    assertThat(group.blobs.files).containsOnlyKeys("layers/notes.txt");
  }

  @Test
  void shortListingsAreReadInPagesOfAboutAsManyBytesAsLongOnes() {
    group.write(2000);
    var limits = new ArrayList<Integer>();
    group.pageSize = limit -> limits.add(limit) ? limit : 0;

    Piece piece = group.pieceOf(group.snapshot("first"));

    assertThat(group.restore(piece)).isEqualTo(group.contents());
    long meanBytes = piece.itemBytes() / piece.items();
    assertThat(limits.subList(1, limits.size()))
        .isNotEmpty()
        .allSatisfy(limit -> assertThat(limit * meanBytes).isBetween(40_000L, 100_000L));
  }

  @Test
  void aLaterSnapshotStoresOnlyWhatChanged() {
    group.write(2000);
    Piece first = group.pieceOf(group.snapshot("first"));
    assertThat(group.pieceOf(group.snapshot("same")).layers()).isEqualTo(first.layers());
    group.write(1);
    assertThat(group.pieceOf(group.snapshot("later")).layers())
        .extracting(Layer::items)
        .containsExactly(first.items(), 1L);
  }

  @Test
  void anIdThatTheGroupHasLostIsNotInTheNextSnapshot() {
    group.write(500);
    group.snapshot("first");
    group.listings.pollFirstEntry();
    assertThat(group.restore(group.pieceOf(group.snapshot("second")))).isEqualTo(group.contents());
  }

  @Test
  void aBaseThatIsDeletedMeanwhileStaysForTheSnapshotThatIsBuildingOnIt() {
    group.write(500);
    SnapshotId base = group.snapshot("base");
    group.write(5);
    SnapshotId next = group.begin("next");
    Piece piece = group.upload(next, group.pieceOf(base).layers());
    assertThatThrownBy(() -> group.archive.manifest(next))
        .hasMessageContainingAll("next", "unfinished");
    group.archive.delete(base);
    Sweep.run(group.archive);
    Sweep.run(group.archive);
    group.finish(next, piece);
    Sweep.run(group.archive);
    assertThat(group.restore(group.pieceOf(next))).isEqualTo(group.contents());
  }

  @Test
  void damageToAnyFileIsFoundOrDoesNoHarm() {
    group.write(900);
    group.snapshot("first");
    group.write(50);
    SnapshotId id = group.snapshot("second");
    var random = new Random(3);
    int found = 0;
    for (var file : new TreeMap<>(group.blobs.files).entrySet()) {
      byte[] flipped = file.getValue().clone();
      flipped[random.nextInt(flipped.length)] ^= 4;
      for (byte[] harmed :
          Arrays.asList(flipped, Arrays.copyOf(flipped, flipped.length / 2), null)) {
        group.blobs.files.compute(file.getKey(), (_, _) -> harmed);
        try {
          assertThat(group.restore(group.pieceOf(id))).isEqualTo(group.contents());
        } catch (Damage damage) {
          found++;
        }
        group.blobs.files.put(file.getKey(), file.getValue());
      }
    }
    assertThat(found)
        .as("a start, an end, a manifest, and two layers' blocks and contents")
        .isEqualTo(3 * 7);
  }

  @Test
  void aSnapshotSharesNoDamagedFile() {
    group.write(900);
    group.snapshot("first");
    group.write(50);
    group.snapshot("second");
    var intact = new TreeMap<>(group.blobs.files);
    for (String file : intact.keySet()) {
      if (file.startsWith("layers/") && !file.contains("manifest")) {
        group.blobs.files.clear();
        group.blobs.files.putAll(intact);
        byte[] flipped = intact.get(file).clone();
        flipped[flipped.length - 1] ^= 1;
        group.blobs.write(file, flipped);
        assertThat(group.restore(group.pieceOf(group.snapshot("third"))))
            .as(file)
            .isEqualTo(group.contents());
      }
    }
  }

  @Test
  void aSweepTakesItsOwnFilesAndDraftsButNoneOfARepositoryInASubfolder() {
    group.write(100);
    SnapshotId id = group.snapshot("café.1");
    group.write(10);
    var shipped = group.ship(group.pieceOf(id).mark());
    Set<String> own = Set.copyOf(group.blobs.files.keySet());
    group.ship(shipped); // A round's draft goes only with a later round.
    var others = new HashSet<String>();
    for (String file : own) {
      group.blobs.write(file + ".5f3a.partial", new byte[1]);
      others.add(file + ".bak");
      for (int end = file.indexOf('/'); end > 0; end = file.indexOf('/', end + 1)) {
        String folder = file.substring(0, end + 1);
        others.add(folder + id.uuid() + ".png");
        own.forEach(inner -> others.addAll(List.of(folder + inner, folder + "0/" + inner)));
      }
    }
    others.forEach(file -> group.blobs.write(file, new byte[1]));
    group.archive.delete(id);
    Sweep.run(group.archive);
    assertThat(group.blobs.files.keySet()).containsExactlyInAnyOrderElementsOf(others);
  }

  @Test
  void aSweepDeletesNothingWhileItCannotTellWhatASnapshotNeeds() {
    group.write(100);
    group.snapshot("first");
    group.blobs.files.keySet().removeIf(name -> name.endsWith(".manifest"));
    Set<String> before = Set.copyOf(group.blobs.files.keySet());
    assertThatThrownBy(() -> Sweep.run(group.archive))
        .hasMessageContaining("[first] must be deleted");
    assertThat(group.blobs.files.keySet()).isEqualTo(before);
  }
}
