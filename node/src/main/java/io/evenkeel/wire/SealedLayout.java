package io.evenkeel.wire;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.carrotsearch.hppc.IntObjectHashMap;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A two-byte tag, then the variant. The tag is a hash of the variant's {@linkplain Tag name}, so
 * adding a variant leaves stored bytes as they were.
 */
final class SealedLayout implements Layout {
  private record Variant(short tag, Layout layout) {}

  private final Class<?> type;
  private final IdentityHashMap<Class<?>, Variant> byClass = new IdentityHashMap<>();
  private final IntObjectHashMap<Layout> byTag = new IntObjectHashMap<>();

  SealedLayout(Class<?> type) {
    this.type = type;
    for (Class<?> each : Codec.variantsOf(type)) {
      var variant = new Variant((short) Hashes.of(Layouts.simpleTag(each)), Layouts.of(each));
      byClass.put(each, variant);
      if (byTag.put(variant.tag, variant.layout) != null) {
        throw new IllegalArgumentException(each.getName() + " shares a tag and needs another name");
      }
    }
  }

  @Override
  public void write(ByteWriter out, @Nullable Object value) {
    Variant variant = requireNonNull(byClass.get(requireNonNull(value).getClass()));
    out.writeShort(variant.tag);
    variant.layout.write(out, value);
  }

  @Override
  public @Nullable Object read(ByteReader in) {
    Layout layout = byTag.get(in.readShort());
    if (layout == null) {
      throw new MalformedException("an unknown kind of " + type.getSimpleName());
    }
    return layout.read(in);
  }

  @Override
  public String describe(Description of) {
    if (!of.seen().add(type)) {
      return type.getSimpleName();
    }
    List<Class<?>> variants = Codec.variantsOf(type);
    return variants.stream()
        .filter(of::has)
        .map(each -> Layouts.of(each).describe(of))
        .collect(joining(" | ", type.getSimpleName() + "{", "}"));
  }
}
