package io.evenkeel.cli;

import io.evenkeel.config.ClusterConfig.Placement;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a placement rule as people spell it. */
final class PlacementName implements ITypeConverter<Placement> {
  @Override
  public Placement convert(String name) {
    return switch (name) {
      case "two-choice" -> Placement.TWO_CHOICE;
      case "hash" -> Placement.HASH;
      default -> throw new TypeConversionException("'" + name + "' is not two-choice or hash");
    };
  }
}
