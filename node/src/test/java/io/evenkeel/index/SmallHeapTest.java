package io.evenkeel.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.shelf.ChangeRate;
import io.evenkeel.index.shelf.FoldPolicy;
import io.evenkeel.index.shelf.Shelf;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.testing.SmallHeap;
import io.evenkeel.wire.Hashes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Phaser;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The search index keeps within a heap that is far smaller than what it holds. */
class SmallHeapTest {
  private static final int FIELDS = 900;
  private static final String KEYWORDS =
      list(FIELDS, "\"f%d\": {\"type\": \"keyword\"}"::formatted);

  @TempDir Path folder;

  @Test
  void manyIndexesHaveManyFieldsThatFewListingsUse() throws IOException {
    SmallHeap.assertRuns(96, WideIndexes.class, folder);
  }

  @Test
  void nestedObjectsEachHaveOneOfManyFields() throws IOException {
    SmallHeap.assertRuns(64, SparseObjects.class, folder);
  }

  @Test
  void facetsMeetMoreKeywordsThanTheHeapHolds() throws IOException {
    SmallHeap.assertRuns(48, ManyKeywords.class);
  }

  @Test
  void manyIndexesOfLargeListingsAreRebuiltAtOnce() throws IOException {
    SmallHeap.assertRuns(96, LargeListings.class, folder);
  }

  @Test
  void manyIndexesOfSmallListingsWithManyGramsAreRebuiltAtOnce() throws IOException {
    SmallHeap.assertRuns(96, ManyGrams.class, folder);
  }

  static final class LargeListings {
    private LargeListings() {}

    public static void main(String[] args) {
      rebuildAtOnce(Path.of(args[0]), "{\"type\": \"standard\"}", list(40_000, " w%x "::formatted));
    }
  }

  static final class ManyGrams {
    private ManyGrams() {}

    public static void main(String[] args) {
      String text = list(800, n -> "%04x".formatted(Hashes.of("" + n) & 0xffff));
      rebuildAtOnce(Path.of(args[0]), "{\"tokenizer\": \"grams\"}", text);
    }
  }

  /** Gives each of many indexes one listing, and has them all begin on it at the same moment. */
  private static void rebuildAtOnce(Path folder, String analyzer, String text) {
    int count = 40;
    String mappings = "{\"properties\": {\"text\": {\"type\": \"text\"}}}";
    String body =
        """
        {"mappings": %s, "settings": {"analysis": {"analyzer": {"default": %s},
          "tokenizer": {"grams": {"type": "ngram", "min_gram": 3, "max_gram": 20}}}}}
        """
            .formatted(mappings, analyzer);
    String definition = Schema.define(body.getBytes(UTF_8));
    byte[] source = "{\"text\": \"%s\"}".formatted(text).getBytes(UTF_8);
    try (var server = new IndexedServer(folder, mappings)) {
      for (int id = 2; id <= count + 1; id++) {
        server.addIndex(new IndexInfo(id, "jobs", definition, 1, 0));
        server.write("id" + id, source, 0);
      }
      var together = new Phaser(count + 1);
      Set<Long> begun = ConcurrentHashMap.newKeySet();
      server.beforeScan =
          id -> {
            if (begun.add(id)) {
              together.arriveAndAwaitAdvance();
            }
          };
      ServerIndexes indexes = server.start().indexes();
      for (int id = 2; id <= count + 1; id++) {
        var edition = new Edition(id, 0);
        IndexedServer.await(
            () ->
                indexes.readServed(
                        edition, new Counters(server.current(), List.of()), ServedListings::count)
                    == 1);
      }
    }
  }

  static final class WideIndexes {
    private WideIndexes() {}

    public static void main(String[] args) throws IOException {
      Schema schema = schemaOf(KEYWORDS);
      var shelves = new ArrayList<Shelf>();
      for (int index = 0; index < 60; index++) {
        shelves.add(shelf(Path.of(args[0], "index" + index)));
        for (int n = 0; n < 300; n++) {
          int first = 3 * n;
          add(shelves.getLast(), schema, n, list(3, i -> "\"f%d\": \"y\"".formatted(first + i)));
        }
        for (Shelf shelf : shelves) {
          settle(shelf, index);
        }
      }
      assertThat(shelves).allMatch(shelf -> listingsIn(shelf) == 300);
    }

    /** Gives it the turn that its indexer would, some minutes after the start. */
    private static void settle(Shelf shelf, int minutes) throws IOException {
      do {
        shelf.maintain((1 + minutes) * 60_000_000_000L);
        Thread.onSpinWait();
      } while (!shelf.isSettled());
    }
  }

  static final class SparseObjects {
    private SparseObjects() {}

    public static void main(String[] args) throws IOException {
      Schema schema =
          schemaOf("\"facts\": {\"type\": \"nested\", \"properties\": {%s}}".formatted(KEYWORDS));
      String facts = list(10_000, i -> "{\"f%d\": \"y\"}".formatted(i % FIELDS));
      Shelf shelf = shelf(Path.of(args[0]));
      for (int n = 0; n < 4; n++) {
        add(shelf, schema, n, "\"facts\": [%s]".formatted(facts));
      }
      assertThat(listingsIn(shelf)).isEqualTo(4);
    }
  }

  static final class ManyKeywords {
    private ManyKeywords() {}

    public static void main(String[] args) {
      Schema schema = schemaOf("\"link\": {\"type\": \"keyword\"}");
      var fields = new ArrayList<TermField>();
      for (int base = 0; base < 30; base++) {
        List<Listing> listings =
            IntStream.range(0, 100).mapToObj(n -> listing(n, links(100 * n))).toList();
        LiveSegment folded = SmallIndex.folded(SmallIndex.deltas(schema, listings)).getFirst();
        fields.add(Objects.requireNonNull(folded.segment().terms("link")));
      }
      for (TermField field : fields) {
        assertThat(field.size()).isEqualTo(10_000);
        for (int number = 0; number < field.size(); number++) {
          assertThat(field.notes().value(field, number).toString())
              .isEqualTo(field.term(number, new BytesRefBuilder()).utf8ToString());
          assertThat(field.notes().numberIn(fields.getFirst(), field, number)).isEqualTo(number);
        }
      }
    }

    private static String links(int first) {
      return "\"link\": [%s]".formatted(list(100, i -> "\"%0230d\"".formatted(first + i)));
    }
  }

  private static String list(int size, IntFunction<String> each) {
    return IntStream.range(0, size).mapToObj(each).collect(joining(","));
  }

  private static Schema schemaOf(String properties) {
    String definition = "{\"mappings\": {\"properties\": {%s}}}".formatted(properties);
    return Schema.parse(Schema.define(definition.getBytes(UTF_8)));
  }

  private static Shelf shelf(Path path) throws IOException {
    return new Shelf(path, FoldPolicy.of(true, 1), new ChangeRate(0), () -> {}, 0);
  }

  private static Listing listing(int number, String members) {
    String id = "id" + number;
    byte[] source = ("{" + members + "}").getBytes(UTF_8);
    return new Listing(1, Hashes.of(id), id, source, 1, false, number, 1, 1, Owner.of(0));
  }

  private static void add(Shelf shelf, Schema schema, int number, String members)
      throws IOException {
    Listing listing = listing(number, members);
    shelf.add(0, listing, 0, schema.analyse(listing.source(), Integer.MAX_VALUE), 0);
    var _ = shelf.segments(); // A snapshot's views take room too.
  }

  private static int listingsIn(Shelf shelf) {
    return shelf.segments().stream().mapToInt(LiveSegment::liveCount).sum();
  }
}
