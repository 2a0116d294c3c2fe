package io.evenkeel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.lucene.ListingFields;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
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
    try (IndexFolder folder = open()) {
      byte[] source = "{}".getBytes(StandardCharsets.UTF_8);
      var listing = new Listing(1, 1, "a", source, 1, false, 1, 1, 1, Owner.of(0));
      folder.add(ListingFields.of(Schema.parse(Schema.define(source)), 0, listing));
      folder.refresh();
      folder.commit();
    }
    assertThat(listings()).isOne();

    try (var directory = FSDirectory.open(path);
        var writer = new IndexWriter(directory, new IndexWriterConfig())) {
      writer.setLiveCommitData(Map.of("format", "99", "index", "1").entrySet());
    }

    assertThat(listings()).isZero();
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
