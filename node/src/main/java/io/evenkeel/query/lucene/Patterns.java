package io.evenkeel.query.lucene;

import io.evenkeel.query.plan.Node;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.AutomatonQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.automaton.Automata;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.ByteRunAutomaton;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.RegExp;

/** The automata of patterns that Lucene has no query for. */
public final class Patterns {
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
    return regularExpression(pattern, new RegexpBuilder());
  }

  static ByteRunAutomaton regularExpression(String pattern, RegexpBuilder builder) {
    return new ByteRunAutomaton(builder.build(pattern, RegExp.ALL, 0));
  }

  static Query regularExpression(Node.Regexp node) {
    return regularExpression(node, new RegexpBuilder());
  }

  static Query regularExpression(Node.Regexp node, RegexpBuilder builder) {
    return new AutomatonQuery(
        new Term(node.field(), node.pattern()),
        builder.build(node.pattern(), node.flags(), node.caseless() ? RegExp.CASE_INSENSITIVE : 0));
  }

  private static Automaton determinized(Automaton automaton) {
    return Operations.determinize(automaton, Operations.DEFAULT_DETERMINIZE_WORK_LIMIT);
  }
}
