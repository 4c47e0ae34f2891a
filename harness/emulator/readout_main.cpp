#include "emulator/readout.h"

int main(int argument_count, char** arguments) {
  return tfb::run_emulator_program(argument_count, arguments, tfb::run_readout);
}
