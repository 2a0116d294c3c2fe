package io.evenkeel.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LayerReaderTest {
  @Test
  void replacedListingsNeedNotFitInTheHeap() throws Exception {
    Process reader =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-cp",
                System.getProperty("java.class.path"),
                ShrunkListings.class.getName())
            .redirectErrorStream(true)
            .start();
    assertThat(new String(reader.getInputStream().readAllBytes(), UTF_8))
        .contains("read 200 bytes");
    assertThat(reader.waitFor()).isZero();
  }

  /** Reads 200 listings that shrank from a mebibyte to one byte. */
  static final class ShrunkListings {
    private ShrunkListings() {}

    public static void main(String[] args) {
      var blobs = new MemoryBlobs();
      List<Layer> layers = List.of();
      for (byte[] source : List.of(new byte[1 << 20], new byte[1])) {
        var layer = new Layer.Writer(blobs, "layers/");
        IntStream.range(0, 200)
            .mapToObj(id -> new Item("job-" + id, 1, false, source))
            .sorted(Comparator.comparing(Item::hash, Long::compareUnsigned))
            .forEach(item -> layer.add(List.of(item)));
        layers = layer.finishOn(layers);
      }
      List<Item> items = new LayerReader().read(blobs, layers, HashRange.ALL);
      System.out.println(
          "read " + items.stream().mapToInt(item -> item.source().length).sum() + " bytes");
    }
  }
}
