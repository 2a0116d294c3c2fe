package io.evenkeel.query.lucene;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.query.plan.Node;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.AutomatonQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.automaton.Automata;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.ByteRunAutomaton;
import org.apache.lucene.util.automaton.LevenshteinAutomata;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.RegExp;
import org.jspecify.annotations.Nullable;

/** The automata of patterns that Lucene has no query for. */
public final class Patterns {
  /** The most characters that a regular expression may have, with its repeats written out. */
  private static final int MAX_SIZE = 2000;

  /** Lucene's parser goes a dozen calls deeper at each. */
  private static final int MAX_BRACKETS = 100;

  private Patterns() {}

  /** As in OpenSearch, only ASCII letters match in either case. */
  static Query caseless(Node.Caseless node) {
    List<Automaton> parts = new ArrayList<>();
    int[] pattern = node.pattern().codePoints().toArray();
    for (int i = 0; i < pattern.length; i++) {
      parts.add(
          switch (pattern[i]) {
            case '*' -> Automata.makeAnyString();
            case '?' -> Automata.makeAnyChar();
            default ->
                eitherCase(
                    pattern[i] == '\\' && i + 1 < pattern.length ? pattern[++i] : pattern[i]);
          });
    }
    Automaton whole = parts.isEmpty() ? Automata.makeEmptyString() : Operations.concatenate(parts);
    return new AutomatonQuery(new Term(node.field(), node.pattern()), determinized(whole));
  }

  private static Automaton eitherCase(int c) {
    return c < 0x80 && Character.isLetter(c)
        ? Automata.makeCharSet(new int[] {c, c ^ 0x20})
        : Automata.makeChar(c);
  }

  /** What accepts the keywords that fit one of Lucene's regular expressions. */
  public static ByteRunAutomaton regularExpression(String pattern) {
    return new ByteRunAutomaton(automaton(pattern, RegExp.ALL, 0));
  }

  static Query regularExpression(Node.Regexp node) {
    return new AutomatonQuery(
        new Term(node.field(), node.pattern()),
        automaton(node.pattern(), node.flags(), node.caseless() ? RegExp.CASE_INSENSITIVE : 0));
  }

  static Query nearPrefix(Node.NearPrefix node) {
    int[] units =
        (node.inBytes() ? new String(node.text().getBytes(UTF_8), ISO_8859_1) : node.text())
            .codePoints()
            .toArray();
    int highest = node.inBytes() ? 0xff : Character.MAX_CODE_POINT;
    Automaton anything = node.inBytes() ? Automata.makeAnyBinary() : Automata.makeAnyString();
    int[] rest = Arrays.copyOfRange(units, node.shared(), units.length);
    Automaton near =
        new LevenshteinAutomata(rest, highest, node.transpositions()).toAutomaton(node.edits());
    Automaton ending = determinized(Operations.concatenate(List.of(near, anything)));
    if (node.noMore()) {
      Automaton same = Operations.concatenate(List.of(Automata.makeChar(rest[0]), anything));
      ending = Operations.minus(ending, same, Operations.DEFAULT_DETERMINIZE_WORK_LIMIT);
    }
    Automaton whole =
        Operations.concatenate(List.of(Automata.makeString(units, 0, node.shared()), ending));
    return new AutomatonQuery(
        new Term(node.field(), node.text()), determinized(whole), node.inBytes());
  }

  private static Automaton automaton(String pattern, int syntaxFlags, int matchFlags) {
    if (pattern.chars().filter(c -> c == '(').count() > MAX_BRACKETS) {
      throw new IllegalArgumentException(
          "a regular expression is limited to " + MAX_BRACKETS + " brackets");
    }
    RegExp parsed =
        pattern.length() > MAX_SIZE ? null : new RegExp(pattern, syntaxFlags, matchFlags);
    if (parsed == null || size(parsed) > MAX_SIZE) {
      throw new IllegalArgumentException(
          "a regular expression is limited to "
              + MAX_SIZE
              + " characters, with its repeats written out");
    }
    return determinized(parsed.toAutomaton());
  }

  /** Lucene builds repeats and intersections in full before it applies any limit. */
  private static double size(@Nullable RegExp part) {
    if (part == null) {
      return 0;
    }
    double first = size(part.exp1);
    double second = size(part.exp2);
    return switch (part.kind) {
      case REGEXP_REPEAT_MIN, REGEXP_REPEAT_MINMAX -> {
        // Copies that can be skipped are each linked to all that follow.
        double links = mayBeEmpty(part.exp1) ? (double) part.min * part.min : 0;
        yield first * Math.max(links, Math.max(part.min + 1.0, part.max));
      }
      case REGEXP_INTERVAL -> 2.0 * Math.max(part.digits, Integer.toString(part.max).length());
      case REGEXP_INTERSECTION -> first * second;
      case REGEXP_STRING -> Math.max(1, part.s.length());
      default -> Math.max(1, first + second);
    };
  }

  /** False only if the part surely does not fit the empty text. */
  private static boolean mayBeEmpty(RegExp part) {
    return switch (part.kind) {
      case REGEXP_CHAR, REGEXP_CHAR_RANGE, REGEXP_CHAR_CLASS, REGEXP_ANYCHAR, REGEXP_INTERVAL ->
          false;
      case REGEXP_STRING -> part.s.isEmpty();
      case REGEXP_UNION -> mayBeEmpty(part.exp1) || mayBeEmpty(part.exp2);
      case REGEXP_CONCATENATION, REGEXP_INTERSECTION ->
          mayBeEmpty(part.exp1) && mayBeEmpty(part.exp2);
      case REGEXP_REPEAT_MIN, REGEXP_REPEAT_MINMAX -> part.min == 0 || mayBeEmpty(part.exp1);
      default -> true;
    };
  }

  private static Automaton determinized(Automaton automaton) {
    return Operations.determinize(automaton, Operations.DEFAULT_DETERMINIZE_WORK_LIMIT);
  }
}
