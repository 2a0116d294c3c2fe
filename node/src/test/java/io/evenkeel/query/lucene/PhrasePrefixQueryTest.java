package io.evenkeel.query.lucene;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.query.plan.Node;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.core.WhitespaceAnalyzer;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.Test;

class PhrasePrefixQueryTest {
  private static final int DOCUMENTS = 12_000;
  private static final int CROWDED = 5_000;
  private static final int WORDS = 300;

  @Test
  void matchesAsAPhraseOfEveryCompletionOverManyWindows() throws IOException {
    var random = new SplittableRandom(1);
    try (var writer =
        new IndexWriter(
            new ByteBuffersDirectory(), new IndexWriterConfig(new WhitespaceAnalyzer()))) {
      for (int i = 0; i < DOCUMENTS; i++) {
        String text =
            IntStream.range(0, 12)
                .mapToObj(_ -> "w" + (int) (Math.pow(random.nextDouble(), 3) * WORDS))
                .collect(joining(" "));
        writer.addDocument(List.of(new TextField("text", text, Field.Store.NO)));
      }
      // These have so many more completions than the others that a window has to shrink.
      for (int i = 0; i < CROWDED; i++) {
        String text = "w11 w12 w100 ".repeat(20) + (i % 3 == 0 ? "crowd w13" : "crowd w200");
        writer.addDocument(List.of(new TextField("text", text, Field.Store.NO)));
      }
      writer.forceMerge(1);
      try (var reader = DirectoryReader.open(writer)) {
        var searcher = new IndexSearcher(reader);
        for (String first : List.of("w0", "w3", "w250", "crowd")) {
          for (String prefix : List.of("w1", "w29", "w299")) {
            compare(searcher, first, prefix, 0);
            compare(searcher, first, prefix, 2);
          }
        }
      }
    }
  }

  private static void compare(IndexSearcher searcher, String first, String prefix, int slop)
      throws IOException {
    var words = List.of(new Node.Phrase.Word(first, 0), new Node.Phrase.Word(prefix, 1));
    Query ours = new PhrasePrefixQuery(new Node.Phrase("text", words, slop, 1, 1));
    Term[] completions =
        IntStream.range(0, WORDS)
            .mapToObj(word -> "w" + word)
            .filter(word -> word.startsWith(prefix))
            .map(word -> new Term("text", word))
            .toArray(Term[]::new);
    Query lucenes =
        new MultiPhraseQuery.Builder()
            .add(new Term("text", first))
            .add(completions)
            .setSlop(slop)
            .build();

    assertThat(matches(searcher, ours)).as("%s", ours).isEqualTo(matches(searcher, lucenes));
    assertThat(matches(searcher, withARareWord(ours)))
        .as("%s, skipping ahead", ours)
        .isEqualTo(matches(searcher, withARareWord(lucenes)));
  }

  private static Query withARareWord(Query query) {
    return new BooleanQuery.Builder()
        .add(query, Occur.MUST)
        .add(new TermQuery(new Term("text", "w200")), Occur.FILTER)
        .build();
  }

  private static List<Integer> matches(IndexSearcher searcher, Query query) throws IOException {
    return Arrays.stream(searcher.search(query, DOCUMENTS + CROWDED, Sort.INDEXORDER).scoreDocs)
        .map(hit -> hit.doc)
        .toList();
  }
}
