package io.evenkeel.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.schema.json.StrictJson;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.MultiTerms;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;

class StandardTermsTest {
  /** Whatever Unicode's word rules treat specially, with the common cases repeated. */
  private static final List<String> PIECES =
      List.of(
          "a", "b", "Z", "Nurse", "0", "19", " ", " ", " ", ".", ",", ":", ";", "'", "\"", "_", "-",
          "#", "*", "\n", "\r", "\t", "é", "İ", "ß", "’", "·", "•", "\u0301", "\u00ad", "\u200d",
          "\ufe0f", "\u20e3", "\u00a0", "א", "カ", "ひ", "漢", "한", "ไ", "\u0e31", "٣", "😀", "🇺",
          "🏽", "\ud83d", "\ude00", "𐐀");

  private final Analyzer lucene = new StandardAnalyzer();
  private final Schema schema =
      Schema.parse(
          Schema.define(
              "{\"mappings\":{\"properties\":{\"t\":{\"type\":\"text\"}}}}".getBytes(UTF_8)));

  @Test
  void givesTheStandardAnalyzersTerms() {
    long seed = Long.getLong("seed", 1);
    var random = new SplittableRandom(seed);
    for (int round = Integer.getInteger("rounds", 200_000); round > 0; round--) {
      String text = text(random);
      assertThat(terms(schema.analyzers().analyzer("standard"), text))
          .as(() -> "seed " + seed + ": " + text.chars().mapToObj(Integer::toHexString).toList())
          .isEqualTo(terms(lucene, text));
    }
  }

  @Test
  void indexesTheSamePositions() throws IOException {
    var random = new SplittableRandom(2);
    List<String> contents = new ArrayList<>();
    var config = new IndexWriterConfig(LuceneFields.ANALYZER);
    try (var plain = new IndexWriter(new ByteBuffersDirectory(), config)) {
      for (int listing = 0; listing < 500; listing++) {
        List<String> values = List.of(text(random), text(random));
        List<Field> fields = new ArrayList<>();
        values.forEach(
            value ->
                fields.add(new TextField("t", new StandardAnalyzer().tokenStream("t", value))));
        plain.addDocument(fields);
        byte[] source = StrictJson.MAPPER.writeValueAsBytes(Map.of("t", values));
        FieldTokens fast = schema.analyse(source, 0).tokens().iterator().next();
        var terms = new DistinctTerms();
        terms.read(fast);
        int[] tokens = new int[2 * fast.size()];
        int end = fast.writeTokens(IntStream.range(0, fast.terms()).toArray(), tokens, 0);
        for (int i = 0, position = -1; i < end; i++) {
          position += tokens[i] < 0 ? -1 - tokens[i++] : 1;
          int start = terms.start(tokens[i]);
          var term = new BytesRef(fast.spellings(), start, terms.end(tokens[i]) - start);
          contents.add(term + " in " + listing + " at " + position);
        }
      }
      assertThat(contents.stream().sorted().toList()).isNotEmpty().isEqualTo(contents(plain));
    }
  }

  private static List<String> contents(IndexWriter writer) throws IOException {
    List<String> contents = new ArrayList<>();
    try (var reader = DirectoryReader.open(writer)) {
      TermsEnum terms = MultiTerms.getTerms(reader, "t").iterator();
      while (terms.next() != null) {
        PostingsEnum postings = terms.postings(null, PostingsEnum.POSITIONS);
        while (postings.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
          for (int left = postings.freq(); left > 0; left--) {
            contents.add(
                terms.term() + " in " + postings.docID() + " at " + postings.nextPosition());
          }
        }
      }
    }
    return contents.stream().sorted().toList();
  }

  private static String text(SplittableRandom random) {
    var text = new StringBuilder();
    int variety = random.nextBoolean() ? 22 : PIECES.size();
    for (int pieces = random.nextInt(20); pieces > 0; pieces--) {
      switch (random.nextInt(100)) {
        case 0 -> text.repeat(PIECES.get(random.nextInt(variety)), random.nextInt(245, 260));
        case 1, 2 -> text.appendCodePoint(random.nextInt(0x3000));
        case 3, 4, 5 -> text.appendCodePoint(random.nextInt(128));
        default -> text.append(PIECES.get(random.nextInt(variety)));
      }
    }
    // Only well-formed text: Lucene drops every word of a text that ends in half a surrogate pair.
    return new String(text.toString().getBytes(UTF_8), UTF_8);
  }

  private static List<String> terms(Analyzer analyzer, String text) {
    List<String> terms = new ArrayList<>();
    Tokens.forEach(analyzer, text, term -> terms.add(term.utf8ToString()));
    return terms;
  }
}
