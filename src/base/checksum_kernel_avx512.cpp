#include "base/checksum_kernel.h"

const tfb::ChecksumKernel tfb::kAvx512Kernel = kCompiledKernel;
