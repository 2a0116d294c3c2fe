package io.evenkeel.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CodecTest {
  enum Colour {
    RED,
    GREEN
  }

  sealed interface Shape {}

  record Dot() implements Shape {}

  record Pile(List<Shape> parts) implements Shape {}

  record Everything(
      boolean flag,
      int small,
      long large,
      float ratio,
      double precise,
      String text,
      @Nullable String absent,
      Colour colour,
      Shape shape,
      Map<String, List<Integer>> map,
      long[] hashes,
      byte @Nullable [] bytes) {}

  record Positive(int value) {
    Positive {
      if (value <= 0) {
        throw new IllegalArgumentException("not positive");
      }
    }
  }

  record Box(Object content) {}

  private static final Everything SAMPLE =
      new Everything(
          true,
          -3,
          Long.MIN_VALUE,
          1.5f,
          -0.25,
          "café 😀",
          null,
          Colour.GREEN,
          new Pile(List.of(new Dot(), new Pile(List.of()))),
          Map.of("a", List.of(1, 300)),
          new long[] {-1},
          new byte[] {7});

  @Test
  void everyKindOfComponentComesBack() {
    var codec = Codec.of(Everything.class);
    assertThat(codec.decode(codec.encode(SAMPLE))).usingRecursiveComparison().isEqualTo(SAMPLE);
  }

  @Test
  void storedBytesAndHashesNeverChange() {
    assertThat(HexFormat.of().formatHex(Codec.of(Everything.class).encode(SAMPLE)))
        .isEqualTo(
            "0105ffffffffffffffffff013fc00000bfd00000000000000a636166c3a920f09f988000016d5a02"
                + "f9f2006d5a000101610202d80401ffffffffffffffff010107");
    assertThat(Hashes.of("")).as("XXH3's published value").isEqualTo(0x2d06800538d394c2L);
  }

  @Test
  void everyTruncationIsRefused() {
    var codec = Codec.of(Everything.class);
    byte[] bytes = codec.encode(SAMPLE);
    for (int length = 0; length < bytes.length; length++) {
      byte[] cut = Arrays.copyOf(bytes, length);
      assertThatThrownBy(() -> codec.decode(cut)).isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void aHugeLengthIsRefusedBeforeAnythingIsAllocated() {
    var out = new ByteWriter();
    out.writeUnsigned(Integer.MAX_VALUE - 8);
    assertThatThrownBy(() -> Codec.of(long[].class).decode(out.toByteArray()))
        .hasMessageContaining("cannot fit");
  }

  @Test
  void deepNestingIsRefusedAndDoesNotOverflowTheStack() {
    byte[] level = Arrays.copyOf(Codec.of(Shape.class).encode(new Pile(List.of(new Dot()))), 3);
    var out = new ByteWriter();
    for (int i = 0; i < 100_000; i++) {
      out.writeRaw(level, 0, level.length);
    }
    assertThatThrownBy(() -> Codec.of(Shape.class).decode(out.toByteArray()))
        .hasMessageContaining("nested");
  }

  @Test
  void aRecordsOwnChecksApplyToWhatIsRead() {
    assertThatThrownBy(() -> Codec.of(Positive.class).decode(new byte[] {0}))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void anOpenTypeReadsOnlyWhatWasAccepted() {
    var codec = Codec.of(Box.class);
    byte[] bytes = codec.encode(new Box(new Positive(4)));
    assertThatThrownBy(() -> codec.decode(bytes)).hasMessageContaining("not accepted");
    Codec.accept(Positive.class);
    assertThat(codec.decode(bytes)).isEqualTo(new Box(new Positive(4)));
  }
}
