package io.evenkeel.query.render;

import io.evenkeel.query.lucene.LuceneQueries;
import io.evenkeel.query.plan.Node;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.lucene.index.Term;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.apache.lucene.util.automaton.ByteRunAutomaton;
import org.jspecify.annotations.Nullable;

/**
 * What a query looks for in one field, as numbered <em>words</em>. A word is a term, or a pattern
 * that fits many. Negated clauses look for nothing. Immutable once built.
 */
final class Sought {
  /**
   * Words in order, each slot with its alternatives.
   *
   * @param slop how many other positions may lie among them
   */
  record Phrase(List<List<Integer>> slots, int slop, boolean inOrder) {}

  private record Fitting(Predicate<BytesRef> fits, int word) {}

  private final @Nullable String field;
  private final Map<BytesRef, Integer> terms = new HashMap<>();
  private final List<Fitting> patterns = new ArrayList<>();
  private final BitSet alone = new BitSet();
  private final List<Phrase> phrases = new ArrayList<>();

  /** By a term's first byte, a bit for its length. It spares most of a text's terms a look-up. */
  private final long[] lengths = new long[256];

  /** A null field stands for the query's words in every field. */
  Sought(Node query, @Nullable String field) {
    this.field = field;
    add(query);
  }

  int wordCount() {
    return terms.size() + patterns.size();
  }

  /** Whether a word is marked wherever it stands, and not only within a phrase. */
  boolean standsAlone(int word) {
    return alone.get(word);
  }

  List<Phrase> phrases() {
    return phrases;
  }

  /** Adds the words that a term of the text is. */
  void wordsOf(BytesRef term, IntArrayList words) {
    if ((lengths[firstByte(term)] & (1L << term.length)) != 0) {
      Integer word = terms.get(term);
      if (word != null) {
        words.add(word);
      }
    }
    for (int i = 0; i < patterns.size(); i++) {
      if (patterns.get(i).fits().test(term)) {
        words.add(patterns.get(i).word());
      }
    }
  }

  private void add(Node node) {
    switch (node) {
      case Node.Bool n ->
          Stream.of(n.must(), n.should(), n.filter()).flatMap(List::stream).forEach(this::add);
      case Node.DisMax n -> n.choices().forEach(this::add);
      case Node.Constant n -> add(n.filter());
      case Node.FunctionScore n -> add(n.query());
      case Node.MinScore n -> add(n.query());
      case Node.Blend n -> add(n.query());
      case Node.Nested n -> add(n.query());
      case Node.AnyPhrase n -> n.spellings().forEach(this::add);
      case Node.Phrase n when isWanted(n.field()) -> addPhrase(n, false);
      case Node.PhrasePrefix(Node.Phrase n) when isWanted(n.field()) -> addPhrase(n, true);
      case Node.Term n when isWanted(n.field()) -> alone.set(term(n.text()));
      case Node.Synonyms n when isWanted(n.field()) -> n.texts().forEach(t -> alone.set(term(t)));
      case Node.TermSet n when isWanted(n.field()) -> n.texts().forEach(t -> alone.set(term(t)));
      case Node.Prefix n when isWanted(n.field()) -> alone.set(prefix(n.prefix()));
      case Node.Fuzzy n when isWanted(n.field()) -> addAutomaton(n);
      case Node.Wildcard n when isWanted(n.field()) -> addAutomaton(n);
      case Node.Regexp n when isWanted(n.field()) -> addAutomaton(n);
      case Node.Caseless n when isWanted(n.field()) -> addAutomaton(n);
      case Node.TermRange n when isWanted(n.field()) -> addAutomaton(n);
      default -> {}
    }
  }

  private boolean isWanted(String own) {
    return field == null || field.equals(own);
  }

  private void addPhrase(Node.Phrase phrase, boolean unfinished) {
    int last = phrase.words().getLast().position();
    Map<Integer, List<Integer>> slots = new TreeMap<>();
    for (Node.Phrase.Word word : phrase.words()) {
      slots
          .computeIfAbsent(word.position(), _ -> new ArrayList<>())
          .add(unfinished && word.position() == last ? prefix(word.text()) : term(word.text()));
    }
    int stopWords = last + 1 - slots.size();
    phrases.add(
        new Phrase(List.copyOf(slots.values()), phrase.slop() + stopWords, phrase.slop() == 0));
  }

  private void addAutomaton(Node node) {
    LuceneQueries.matching(node)
        .visit(
            new QueryVisitor() {
              @Override
              public void consumeTerms(Query query, Term... only) {
                Stream.of(only).forEach(term -> alone.set(term(term.text())));
              }

              @Override
              public void consumeTermsMatching(
                  Query query, String ownField, Supplier<ByteRunAutomaton> source) {
                ByteRunAutomaton automaton = source.get();
                alone.set(pattern(term -> automaton.run(term.bytes, term.offset, term.length)));
              }
            });
  }

  private int term(String text) {
    var term = new BytesRef(text);
    lengths[firstByte(term)] |= 1L << term.length;
    return terms.computeIfAbsent(term, _ -> wordCount());
  }

  private int prefix(String text) {
    var prefix = new BytesRef(text);
    return pattern(term -> StringHelper.startsWith(term, prefix));
  }

  private int pattern(Predicate<BytesRef> fits) {
    patterns.add(new Fitting(fits, wordCount()));
    return patterns.getLast().word();
  }

  private static int firstByte(BytesRef term) {
    return term.length == 0 ? 0 : term.bytes[term.offset] & 0xff;
  }
}
