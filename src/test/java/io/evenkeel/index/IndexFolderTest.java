package io.evenkeel.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.evenkeel.index.lucene.ListingFields;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.store.FSDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexFolderTest {
  @TempDir Path path;

  @Test
  void aCommitIsKeptUnlessItIsOfAnotherFormat() throws IOException {
    commitOneListing();
    assertThat(listings()).isOne();

    try (var directory = FSDirectory.open(path);
        var writer = new IndexWriter(directory, new IndexWriterConfig())) {
      writer.setLiveCommitData(Map.of("format", "99", "index", "1").entrySet());
    }

    assertThat(listings()).isZero();
  }

  @Test
  void aFileThatACrashCutShortCostsNoRebuild() throws IOException {
    commitOneListing();
    Files.write(path.resolve("_9.cfs"), new byte[100]);

    assertThat(listings()).isOne();
  }

  @Test
  void aDamagedLengthInAnyFileEmptiesTheIndexWithoutBeingBelieved() throws IOException {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    byte[] lengthOf128Mib = {-128, -128, -128, 64};
    for (String name : List.of("segments_1", "_0.si", "_0.cfe", "_0.cfs")) {
      commitOneListing();
      byte[] bytes = Files.readAllBytes(path.resolve(name));
      // Every file starts with a magic number and then the length of its codec's name.
      System.arraycopy(lengthOf128Mib, 0, bytes, Integer.BYTES, lengthOf128Mib.length);
      Files.write(path.resolve(name), bytes);
      long before = threads.getCurrentThreadAllocatedBytes();

      assertThat(listings()).as(name).isZero();
      assertThat(threads.getCurrentThreadAllocatedBytes() - before).as(name).isLessThan(64 << 20);
    }
  }

  private void commitOneListing() throws IOException {
    try (IndexFolder folder = open()) {
      byte[] source = "{}".getBytes(StandardCharsets.UTF_8);
      var listing = new Listing(1, 1, "a", source, 1, false, 1, 1, 1, Owner.of(0));
      folder.add(listing.id(), ListingFields.of(Schema.parse(Schema.define(source)), 0, listing));
      folder.refresh();
      folder.commit();
    }
  }

  private int listings() throws IOException {
    try (IndexFolder folder = open()) {
      return folder.refresh().reader().numDocs();
    }
  }

  private IndexFolder open() throws IOException {
    return IndexFolder.open(path, IndexFolder.Duty.SERVING, 1, () -> 0L);
  }
}
