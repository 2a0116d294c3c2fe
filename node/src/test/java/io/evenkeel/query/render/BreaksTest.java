package io.evenkeel.query.render;

import static org.assertj.core.api.Assertions.assertThat;

import java.text.BreakIterator;
import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BreaksTest {
  @Test
  void findsTheBoundariesThatTheJdkFindsInTheWholeText() {
    var random = new Random(7);
    int[] characters =
        "aaaaaaabZZéÉ調ア     \n\t....!?,:;()\"'’“11$%-•/&。．।\u2029\u0301\u200b\u00a0𝐍😀"
            .codePoints()
            .toArray();
    BreakIterator sentences = BreakIterator.getSentenceInstance(Locale.ROOT);
    BreakIterator words = BreakIterator.getWordInstance(Locale.ROOT);
    for (int round = 0; round < 50_000; round++) {
      int[] picked =
          random
              .ints(1 + random.nextInt(40), 0, characters.length)
              .map(i -> characters[i])
              .toArray();
      var text = new String(picked, 0, picked.length);
      var breaks = new Breaks(text);
      sentences.setText(text);
      for (int at = random.nextInt(8); at < text.length(); at += 1 + random.nextInt(12)) {
        if (Character.isLetterOrDigit(text.charAt(at))) {
          assertThat(
                  new int[] {
                    breaks.sentenceStart(at), breaks.sentenceEnd(at), breaks.nextSentenceEnd()
                  })
              .as("sentences at %d of [%s]", at, text)
              .containsExactly(
                  sentences.preceding(at + 1), sentences.following(at), sentences.next());
        }
        words.setText(text);
        int boundary = words.first();
        while (words.next() <= at) {
          boundary = words.current();
        }
        if (!Character.isSurrogate(text.charAt(at))) {
          assertThat(new int[] {breaks.wordBefore(at + 1), breaks.wordAfter(at)})
              .as("words at %d of [%s]", at, text)
              .containsExactly(boundary, words.current());
        }
      }
    }
  }
}
