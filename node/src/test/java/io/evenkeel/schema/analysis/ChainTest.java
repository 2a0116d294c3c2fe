package io.evenkeel.schema.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.List;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.core.KeywordTokenizer;
import org.junit.jupiter.api.Test;

class ChainTest {
  private final Chain chain = new Chain(List.of(), KeywordTokenizer::new, List.of());

  @Test
  void theBuffersOfAnEarlierTextDoNotOutliveACollection() throws IOException {
    WeakReference<TokenStream> used = useAStream();
    System.gc();

    assertThat(used.get()).isNull();
    assertThat(TextReader.analyze(chain, "nurse", (_, _, _, _) -> {})).isOne();
  }

  private WeakReference<TokenStream> useAStream() throws IOException {
    try (TokenStream stream = chain.tokenStream("", "night")) {
      return new WeakReference<>(stream);
    }
  }
}
