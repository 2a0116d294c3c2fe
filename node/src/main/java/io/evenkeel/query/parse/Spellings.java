package io.evenkeel.query.parse;

import io.evenkeel.query.plan.Node.Phrase.Word;
import io.evenkeel.runtime.Lists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.util.graph.GraphTokenStreamFiniteStrings;

/**
 * The ways in which synonyms of several words let an exact phrase be spelled.
 *
 * <p>As in OpenSearch, a listing has the phrase once for each way in which its first word or
 * synonym can start a match, however many ways there are to finish it. So "senior new york city"
 * has "senior nyc" once, even if "new york" is a synonym too.
 *
 * @param byStart for each way to start the phrase, its spellings
 * @param completed whether their last words are completions, of which there may be many
 */
record Spellings(List<List<List<Word>>> byStart, boolean completed) {
  static Spellings of(TokenStream tokens, ParseContext context) throws IOException {
    var graph = new GraphTokenStreamFiniteStrings(tokens);
    int[] joints = graph.articulationPoints();
    int joint = joints.length == 0 ? -1 : joints[0];
    var spellings = new Spellings(new ArrayList<>(), false);
    for (var starts = graph.getFiniteStrings(0, joint); starts.hasNext(); ) {
      List<Word> start = followed(List.of(), starts.next(), context);
      spellings.byStart.add(
          joint < 0 ? List.of(start) : finished(start, graph.getFiniteStrings(joint, -1), context));
    }
    return spellings;
  }

  /** These give the phrase its weight. */
  List<List<Word>> all() {
    return byStart.stream().flatMap(List::stream).toList();
  }

  /** A listing's frequency is the sum of theirs. */
  List<List<Word>> counted(boolean prefix) {
    List<List<Word>> counted = new ArrayList<>();
    for (List<List<Word>> ways : byStart) {
      List<List<Word>> shortest =
          ways.stream()
              .filter(way -> ways.stream().noneMatch(other -> goesBeyond(way, other, prefix)))
              .toList();
      counted.addAll(completed ? joined(shortest) : shortest);
    }
    return counted;
  }

  /** Those that differ only in their last word become one, with alternatives there. */
  private static Collection<List<Word>> joined(List<List<Word>> ways) {
    record Stem(List<Word> words, int lastPosition) {}
    Map<Stem, List<Word>> byStem = new LinkedHashMap<>();
    for (List<Word> way : ways) {
      var stem = new Stem(way.subList(0, way.size() - 1), way.getLast().position());
      byStem.computeIfAbsent(stem, _ -> new ArrayList<>(stem.words)).add(way.getLast());
    }
    return byStem.values();
  }

  /** Those whose last word passes the test. */
  Spellings endingIn(Predicate<String> words) {
    return new Spellings(
        Lists.map(
            byStart,
            ways -> ways.stream().filter(way -> words.test(way.getLast().text())).toList()),
        completed);
  }

  /** Replaces each spelling with one for each completion of its last word. */
  Spellings completedBy(Function<String, List<String>> completions) {
    return new Spellings(
        Lists.map(
            byStart,
            ways -> ways.stream().flatMap(way -> endings(way, completions)).distinct().toList()),
        true);
  }

  private static Stream<List<Word>> endings(
      List<Word> way, Function<String, List<String>> completions) {
    Word last = way.getLast();
    return completions.apply(last.text()).stream()
        .map(
            text -> {
              List<Word> words = new ArrayList<>(way);
              words.set(way.size() - 1, new Word(text, last.position()));
              return words;
            });
  }

  private static List<List<Word>> finished(
      List<Word> start, Iterator<TokenStream> ends, ParseContext context) throws IOException {
    List<List<Word>> ways = new ArrayList<>();
    while (ends.hasNext()) {
      if (!ways.isEmpty()) {
        start.forEach(_ -> context.countClause());
      }
      ways.add(followed(start, ends.next(), context));
    }
    return ways.stream().distinct().toList();
  }

  private static List<Word> followed(List<Word> start, TokenStream more, ParseContext context)
      throws IOException {
    TermToBytesRefAttribute term = more.getAttribute(TermToBytesRefAttribute.class);
    var step = more.addAttribute(PositionIncrementAttribute.class);
    List<Word> words = new ArrayList<>(start);
    while (more.incrementToken()) {
      context.countClause();
      int position = words.isEmpty() ? 0 : words.getLast().position() + step.getPositionIncrement();
      words.add(new Word(term.getBytesRef().utf8ToString(), position));
    }
    return words;
  }

  /** Whether every match of a spelling begins with a match of another. */
  private static boolean goesBeyond(List<Word> way, List<Word> other, boolean prefix) {
    int last = other.size() - 1;
    if (way.size() <= last || way.equals(other)) {
      return false;
    }
    Word word = way.get(last);
    return way.subList(0, last).equals(other.subList(0, last))
        && word.position() == other.getLast().position()
        && (prefix
            ? word.text().startsWith(other.getLast().text())
            : word.text().equals(other.getLast().text()));
  }
}
