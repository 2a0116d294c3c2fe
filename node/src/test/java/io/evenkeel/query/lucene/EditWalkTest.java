package io.evenkeel.query.lucene;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.query.plan.Node;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.AutomatonQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;
import org.apache.lucene.util.automaton.Automata;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.apache.lucene.util.automaton.LevenshteinAutomata;
import org.apache.lucene.util.automaton.Operations;
import org.junit.jupiter.api.Test;

class EditWalkTest {
  private static final int[] LETTERS = "abcéè日😀".codePoints().toArray();

  private final Random random = new Random(57);
  private final List<BytesRef> terms =
      Stream.generate(() -> word(random.nextInt(8)))
          .limit(6_000)
          .distinct()
          .map(BytesRef::new)
          .sorted()
          .toList();

  @Test
  void findsTheTermsAndTheEditsThatLuceneDoes() {
    int all = 0;
    for (int round = 0; round < 300; round++) {
      var near =
          new NearTerms(
              word(1 + random.nextInt(7)),
              1 + random.nextInt(2),
              random.nextInt(4),
              random.nextBoolean());
      var found = new ArrayList<BytesRef>();
      EditWalk.of(near)
          .find(
              terms.size(),
              terms::get,
              (from, to, edits) -> {
                found.addAll(terms.subList(from, to));
                BytesRef term = terms.get(from);
                int shorter =
                    Math.min(
                        UnicodeUtil.codePointCount(term), (int) near.text().codePoints().count());
                assertThat(Node.Fuzzy.nearness(edits, shorter)).isEqualTo(near.nearness(term));
              });
      assertThat(found).as("%s", near).isEqualTo(acceptedBy(near.automaton()));
      all += found.size();
    }
    assertThat(all).isGreaterThan(3_000);
  }

  @Test
  void findsTheTermsThatStartNearAPrefix() {
    int all = 0;
    for (int round = 0; round < 400; round++) {
      String text = word(2 + random.nextInt(6));
      boolean inBytes = random.nextBoolean();
      int length = inBytes ? text.getBytes(UTF_8).length : (int) text.codePoints().count();
      var near =
          new Node.NearPrefix(
              "f",
              text,
              1 + random.nextInt(2),
              random.nextBoolean(),
              inBytes,
              random.nextInt(length),
              random.nextBoolean());
      var found = new ArrayList<BytesRef>();
      EditWalk.of(near)
          .find(terms.size(), terms::get, (from, to, _) -> found.addAll(terms.subList(from, to)));
      assertThat(found).as("%s", near).isEqualTo(acceptedBy(nearPrefix(near).getCompiled()));
      all += found.size();
    }
    assertThat(all).isGreaterThan(3_000);
  }

  @Test
  void aLengthBoundsTheAutomataThatAreNotBuilt() {
    for (int first : new int[] {' ', 'а', '一', 0x1f600}) {
      for (int length = 1; length <= 90; length += 1 + length / 3) {
        int[] apart =
            random.ints(length, 0, first == ' ' ? 95 : 2_000).map(i -> first + i).toArray();
        String text = new String(apart, 0, length);
        assertThat(AutomatonBudget.boundFor(text))
            .as(text)
            .isGreaterThan(new NearTerms(text, 2, 0, true).automaton().ramBytesUsed())
            .isGreaterThan(
                ((AutomatonQuery) LuceneQueries.matching(new Node.Prefix("f", text)))
                    .ramBytesUsed());
      }
    }
  }

  private String word(int length) {
    return new String(
        random.ints(length, 0, LETTERS.length).map(i -> LETTERS[i]).toArray(), 0, length);
  }

  private List<BytesRef> acceptedBy(CompiledAutomaton automaton) {
    return terms.stream()
        .filter(
            term ->
                automaton.runAutomaton == null
                    ? automaton.type == CompiledAutomaton.AUTOMATON_TYPE.ALL
                    : automaton.runAutomaton.run(term.bytes, term.offset, term.length))
        .toList();
  }

  private static AutomatonQuery nearPrefix(Node.NearPrefix node) {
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

  private static Automaton determinized(Automaton automaton) {
    return Operations.determinize(automaton, Operations.DEFAULT_DETERMINIZE_WORK_LIMIT);
  }
}
