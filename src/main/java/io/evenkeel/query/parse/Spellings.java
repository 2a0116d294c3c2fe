package io.evenkeel.query.parse;

import io.evenkeel.query.plan.Node.Phrase.Word;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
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
 * @param all these give the phrase its weight
 * @param counted a listing's frequency is the sum of theirs
 */
record Spellings(List<List<Word>> all, List<List<Word>> counted) {
  static Spellings of(TokenStream tokens, boolean prefix, ParseContext context) throws IOException {
    var graph = new GraphTokenStreamFiniteStrings(tokens);
    int[] joints = graph.articulationPoints();
    int joint = joints.length == 0 ? -1 : joints[0];
    var spellings = new Spellings(new ArrayList<>(), new ArrayList<>());
    for (var starts = graph.getFiniteStrings(0, joint); starts.hasNext(); ) {
      List<Word> start = followed(List.of(), starts.next(), context);
      List<List<Word>> ways =
          joint < 0 ? List.of(start) : finished(start, graph.getFiniteStrings(joint, -1), context);
      spellings.all.addAll(ways);
      ways.stream()
          .filter(way -> ways.stream().noneMatch(other -> goesBeyond(way, other, prefix)))
          .forEach(spellings.counted::add);
    }
    return spellings;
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
