package io.evenkeel.statistics;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.Test;

class TermCountsTest {
  @Test
  void theStatisticsDoNotDependOnWhichServerHoldsWhat() throws IOException {
    TermCounts together = count("night nurse", "nurse nurse école", "zoo driver");
    TermCounts apart =
        count("zoo driver").plus(count("night nurse")).plus(count("nurse nurse école"));

    assertThat(Published.of(1, apart).version()).isEqualTo(Published.of(1, together).version());
    var statistics = new Statistics(Published.of(1, apart));
    assertThat(statistics.docFreq("title", "nurse")).isEqualTo(2);
    assertThat(statistics.docCount("title")).isEqualTo(3);
    assertThat(statistics.sumTotalTermFreq("title")).isEqualTo(7);
  }

  @Test
  void termsBelowTheCutShareOneValue() throws IOException {
    var statistics = new Statistics(Published.of(1, count("a b c", "a b", "a").commonest(1)));

    assertThat(statistics.terms("title")).containsExactly("a");
    assertThat(statistics.docFreq("title", "b")).isEqualTo(statistics.docFreq("title", "unseen"));
  }

  private static TermCounts count(String... titles) throws IOException {
    try (var writer = new IndexWriter(new ByteBuffersDirectory(), new IndexWriterConfig())) {
      for (String title : titles) {
        writer.addDocument(List.of(new TextField("title", title, Field.Store.NO)));
      }
      try (var reader = DirectoryReader.open(writer)) {
        return TermCounts.of(reader);
      }
    }
  }
}
