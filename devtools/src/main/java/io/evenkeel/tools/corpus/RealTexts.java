package io.evenkeel.tools.corpus;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.evenkeel.tools.corpus.Dice.Purpose;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

/**
 * Takes titles and descriptions from real listings, in order. A corpus with more listings than
 * there are texts goes round again, with one word in fifty replaced in each copy.
 *
 * <p>A text is reduced to its words, so that the checker and every engine agree on its terms.
 */
public final class RealTexts implements Author {
  private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\p{M}\\p{N}]");

  /** One real listing's text, as it was written. */
  public record Original(String title, String description) {}

  private final Spelling spelling;
  private final List<int[]> titles = new ArrayList<>();
  private final List<int[]> descriptions = new ArrayList<>();

  /** Leaves out any original whose title or description has no words. */
  public RealTexts(List<Original> originals) {
    var titleWords = new ArrayList<List<String>>();
    var descriptionWords = new ArrayList<List<String>>();
    try (var analyzer = new StandardAnalyzer()) {
      var plainForms = new HashMap<String, List<String>>();
      for (Original original : originals) {
        List<String> title = plainWords(analyzer, original.title(), plainForms);
        List<String> description = plainWords(analyzer, original.description(), plainForms);
        if (!title.isEmpty() && !description.isEmpty()) {
          titleWords.add(title);
          descriptionWords.add(description);
        }
      }
    }
    if (titleWords.isEmpty()) {
      throw new IllegalArgumentException("no listing has words in both a title and a description");
    }
    List<String> ranked =
        commonestFirst(Stream.concat(titleWords.stream(), descriptionWords.stream()));
    var ranks = new HashMap<String, Integer>();
    ranked.forEach(word -> ranks.put(word, ranks.size()));
    spelling = new Spelling(ranked);
    titleWords.forEach(text -> titles.add(text.stream().mapToInt(ranks::get).toArray()));
    descriptionWords.forEach(
        text -> descriptions.add(text.stream().mapToInt(ranks::get).toArray()));
  }

  /** How many texts there are. */
  public int size() {
    return titles.size();
  }

  @Override
  public Spelling spelling() {
    return spelling;
  }

  @Override
  public int words() {
    return (int) (descriptions.stream().mapToLong(text -> text.length).sum() / size());
  }

  @Override
  public Draft draft(long seed, long number, long revision) {
    int original = (int) (number % size());
    var text = new Dice(seed, Purpose.TEXT, original);
    int employer = Corpus.drawEmployer(text);
    var description = new Lazy<>(() -> describe(seed, number, revision));
    return new Draft(employer, Topic.draw(text), titles.get(original), description, text);
  }

  private int[] describe(long seed, long number, long revision) {
    int[] description = descriptions.get((int) (number % size()));
    if (number >= size() || revision > 0) {
      description = description.clone();
      var edit = new Dice(seed + revision, Purpose.RETOUCH, number);
      Prose.retouch(description, description.length, edit, this::drawWord);
    }
    return description;
  }

  private int drawWord(Dice dice) {
    return dice.oneOf(dice.oneOf(descriptions));
  }

  /** Terms lose the punctuation inside them: "driver's" becomes "drivers". */
  private static List<String> plainWords(
      Analyzer analyzer, String text, Map<String, List<String>> plainForms) {
    var words = new ArrayList<String>();
    for (String term : terms(analyzer, text)) {
      words.addAll(
          plainForms.computeIfAbsent(
              term, _ -> terms(analyzer, PUNCTUATION.matcher(term).replaceAll(""))));
    }
    return words;
  }

  private static List<String> terms(Analyzer analyzer, String text) {
    var terms = new ArrayList<String>();
    try (var tokens = analyzer.tokenStream("", text)) {
      CharTermAttribute term = tokens.addAttribute(CharTermAttribute.class);
      tokens.reset();
      while (tokens.incrementToken()) {
        terms.add(term.toString());
      }
      tokens.end();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return terms;
  }

  private static List<String> commonestFirst(Stream<List<String>> texts) {
    Map<String, Long> counts =
        texts.flatMap(List::stream).collect(groupingBy(identity(), counting()));
    return counts.entrySet().stream()
        .sorted(
            Map.Entry.<String, Long>comparingByValue(Comparator.reverseOrder())
                .thenComparing(Map.Entry.comparingByKey()))
        .map(Map.Entry::getKey)
        .toList();
  }
}
