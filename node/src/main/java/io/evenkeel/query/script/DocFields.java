package io.evenkeel.query.script;

import io.evenkeel.query.plan.Script;
import io.evenkeel.query.plan.Script.Kind;
import io.evenkeel.schema.LuceneLayout;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.jspecify.annotations.Nullable;

/** Makes the code that reads {@code doc}, and lists the fields that it names. */
final class DocFields {
  private static final Code FIRST = new Code.Constant(0, false);

  /** No two places are further apart, even on a plane. */
  private static final Range METERS = new Range(0, 3e7);

  final List<Script.Field> named = new ArrayList<>();
  private final Function<String, Script.@Nullable Field> mapping;

  /** The mapping gives null for a field that it lacks. */
  DocFields(Function<String, Script.@Nullable Field> mapping) {
    this.mapping = mapping;
  }

  /** A field's place in {@link #named}, or -1 if it is not mapped. */
  private int place(String name) {
    Script.Field field = mapping.apply(name);
    if (field == null) {
      return -1;
    }
    if (!named.contains(field)) {
      named.add(field);
    }
    return named.indexOf(field);
  }

  Code containsKey(Code name) {
    return new Code.Constant(place(nameOf(name)) >= 0, false);
  }

  /** One that cannot be read fails only if it is reached, since a test may guard it. */
  Code field(Code key) {
    String name = nameOf(key);
    int place = place(name);
    if (place >= 0 && named.get(place).kind() != Kind.OTHER) {
      return new Field(place, named.get(place));
    }
    return new Unreadable(
        place < 0
            ? "No field found for [" + name + "] in mapping"
            : "["
                + name
                + "] has no doc values. Use a keyword, number, date, boolean or geo_point");
  }

  private static String nameOf(Code key) {
    if (key instanceof Code.Constant constant && constant.value instanceof String name) {
      return name;
    }
    throw new ScriptException("a field's name in [doc] must be a constant or a parameter");
  }

  /** A field that fails, whatever is asked of it. */
  static final class Unreadable extends Code {
    private final String reason;

    Unreadable(String reason) {
      super(Type.ANY, true);
      this.reason = reason;
    }

    @Override
    Object value(Frame frame) {
      throw new ScriptException(reason);
    }
  }

  /** A listing's values of one field. It is no value itself. */
  static final class Field extends Code {
    private final int place;
    private final Script.Field field;

    Field(int place, Script.Field field) {
      super(Type.ANY, true);
      this.place = place;
      this.field = field;
    }

    @Override
    Object value(Frame frame) {
      throw new ScriptException("a field of [doc] is no value. Use its [value] or [size()]");
    }

    Code call(String name, List<Code> arguments) {
      String signature = name + "/" + arguments.size();
      return switch (signature) {
        case "getValue/0" -> element(FIRST);
        case "get/1" -> element(arguments.getFirst());
        case "size/0", "getLength/0" -> size();
        case "isEmpty/0" -> Logic.compare(Comparison.EQUAL, size(), FIRST);
        case "contains/1" -> contains(arguments.getFirst());
        case "getLat/0", "getLon/0" -> Methods.call(element(FIRST), name, arguments, false);
        case "arcDistance/2", "planeDistance/2" ->
            meters(element(FIRST), arguments.get(0), arguments.get(1), name.startsWith("plane"));
        default -> throw ScriptException.unsupported(signature + " of a field");
      };
    }

    private Code size() {
      return new Code.Whole(Type.INT, true) {
        @Override
        long whole(Frame frame) {
          return frame.doc.count(place);
        }

        @Override
        Range range(Ranges ranges) {
          return ranges.fields[place] == null ? Range.of(0) : new Range(1, 1 << 24);
        }
      };
    }

    private Code contains(Code sought) {
      var any = new Element(place, field, FIRST);
      return new Code.Truth() {
        @Override
        boolean test(Frame frame) {
          Object value = sought.value(frame);
          int count = frame.doc.count(place);
          frame.spend(count);
          for (int i = 0; i < count; i++) {
            if (Values.same(any.at(i, frame), value, frame)) {
              return true;
            }
          }
          return false;
        }

        @Override
        Range range(Ranges ranges) {
          sought.range(ranges);
          return Range.EITHER;
        }
      };
    }

    Code element(Code index) {
      return new Element(place, field, Arithmetic.assigned(Type.INT, index));
    }
  }

  /** One of a field's values. */
  private static final class Element extends Code {
    private final int place;
    private final Script.Field field;
    private final Kind kind;
    private final @Nullable Code index;

    Element(int place, Script.Field field, Code index) {
      super(
          switch (field.kind()) {
            case LONG -> Type.LONG;
            case DOUBLE -> Type.DOUBLE;
            case DATE -> Type.TIME;
            case POINT -> Type.POINT;
            case BOOLEAN -> Type.BOOLEAN;
            case KEYWORD, OTHER -> Type.STRING;
          },
          true);
      this.place = place;
      this.field = field;
      kind = field.kind();
      this.index =
          index instanceof Constant first && Integer.valueOf(0).equals(first.value) ? null : index;
    }

    private int index(Frame frame) {
      return index == null ? 0 : (int) index.whole(frame);
    }

    @Override
    Object value(Frame frame) {
      return at(index(frame), frame);
    }

    Object at(int i, Frame frame) {
      return switch (kind) {
        case LONG -> frame.doc.number(place, i);
        case DOUBLE -> field.value(frame.doc.number(place, i));
        case DATE -> Instant.ofEpochMilli(frame.doc.number(place, i)).atZone(ZoneOffset.UTC);
        case POINT -> {
          long point = frame.doc.number(place, i);
          yield new Values.Point(
              GeoEncodingUtils.decodeLatitude((int) (point >> 32)),
              GeoEncodingUtils.decodeLongitude((int) point));
        }
        case BOOLEAN -> frame.doc.keyword(place, i).equals("true");
        case KEYWORD, OTHER -> frame.doc.keyword(place, i);
      };
    }

    @Override
    long whole(Frame frame) {
      return frame.doc.number(place, index(frame));
    }

    @Override
    double real(Frame frame) {
      return kind == Kind.LONG || kind == Kind.DOUBLE
          ? field.value(whole(frame))
          : super.real(frame);
    }

    @Override
    Range range(Ranges ranges) {
      Range values = ranges.fields[place];
      if (values == null || index != null) {
        return ranges.doubt();
      }
      return ranges.narrowed(values, kind == Kind.DOUBLE ? Type.DOUBLE : Type.LONG);
    }
  }

  /** The methods of a field's date that need no calendar, or null for any other. */
  static @Nullable Code ofTime(Code time, String name) {
    return switch (name) {
      case "toEpochMilli", "getMillis" -> counted(time, 1);
      case "toEpochSecond", "getEpochSecond" -> counted(time, 1000);
      case "toInstant" ->
          new Code(Type.TIME, true) {
            @Override
            Object value(Frame frame) {
              return Instant.ofEpochMilli(time.whole(frame));
            }

            @Override
            long whole(Frame frame) {
              return time.whole(frame);
            }

            @Override
            Range range(Ranges ranges) {
              return time.range(ranges);
            }
          };
      default -> null;
    };
  }

  /** The units since the epoch. */
  static Code counted(Code time, int unitMillis) {
    return new Code.Whole(Type.LONG, true) {
      @Override
      long whole(Frame frame) {
        return unitMillis == 1 ? time.whole(frame) : Math.floorDiv(time.whole(frame), unitMillis);
      }

      @Override
      Range range(Ranges ranges) {
        Range millis = time.range(ranges);
        return ranges.atEnds(x -> (double) Math.floorDiv((long) x, unitMillis), millis);
      }
    };
  }

  static Code meters(Code point, Code latitude, Code longitude, boolean onPlane) {
    if (point.type != Type.POINT) {
      throw new ScriptException("a distance needs a geo_point field");
    }
    return new Code.Real(Type.DOUBLE, true) {
      @Override
      double real(Frame frame) {
        double lat = latitude.real(frame);
        double lon = longitude.real(frame);
        return onPlane
            ? LuceneLayout.planeMeters(lat, lon, point.whole(frame))
            : LuceneLayout.meters(lat, lon, point.whole(frame));
      }

      @Override
      Range range(Ranges ranges) {
        point.range(ranges);
        longitude.realRange(ranges);
        return latitude.realRange(ranges).magnitude().high() <= 90 ? METERS : ranges.doubt();
      }
    };
  }
}
